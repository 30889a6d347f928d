# A principal whom a forbid excluded from a review could read the request and its approval

A model that tested decisions listed and downloaded a request as a contractor whose review was denied. The read rule looked at roles only.

`CanReview` and `CanReviewEntry` now also evaluate the forbids on `approval.review`, for every read method. A decided request is judged by the policy in force,
as roles are. No decision changes.

Cost: under a policy with such a forbid, one evaluation for each entry whose roles match, bounded by the cost limit of a review and within a read slot.

Test: `TestForbiddenReviewerReadsNothingOfTheRequest`.
