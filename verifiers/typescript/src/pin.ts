import { readFileSync, realpathSync } from "node:fs";
import { ensure } from "./bytes.js";
import { parseCouncil, type Council } from "./council.js";

const hourMilliseconds = 3_600_000;
export const defaultMaxPinAgeMilliseconds = 30 * 24 * hourMilliseconds;
/** How far in the future a confirmation may be. */
const maxLeadMilliseconds = hourMilliseconds;

/** Returns the time in the record beside the council file at `path`, or NaN if that is missing, damaged or of another council. */
function readConfirmationTime(path: string, council: Council): number {
  try {
    const record = JSON.parse(readFileSync(`${realpathSync(path)}.confirmed`, "utf8"));
    return council.membershipHashes.some((hash) => hash.toString("hex") === record.membership_hash) ? Date.parse(record.time) : NaN;
  } catch {
    return NaN;
  }
}

/**
 * Reads the council file at `path`. Retired keys can deceive an old file, so it throws InvalidError unless the
 * latest membership began within `maxAgeMilliseconds`, or `bulwark council update` has confirmed it within that time.
 */
export function loadCouncil(path: string, maxAgeMilliseconds = defaultMaxPinAgeMilliseconds): Council {
  const council = parseCouncil(readFileSync(path));
  const ages = [Number(council.membershipStart / 1000n), readConfirmationTime(path, council)].map((time) => Date.now() - time);
  ensure(ages.some((age) => age >= -maxLeadMilliseconds && age <= maxAgeMilliseconds),
    `stale pin: ${path} has not been confirmed within the last ${maxAgeMilliseconds / 1000} s; check the clock, and then get a current council.json with its .confirmed file, or pass --membership`);
  return council;
}
