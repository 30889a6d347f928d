// The JSON that the Go handlers send to the page. TestTypeDeclarationsMatchTheViews compares the names of the fields.

interface EntryText {
  index: string;
  time: string;
  principal: string;
  id: string;
  kind: string;
  action: string;
  resource: string;
  target: string;
  resources: string;
  parameters: string;
  justification: string;
  flags: string;
  outcome: string;
  reason: string;
  policies: string;
  requirements: string;
  reviewers: string;
  effects: string;
  expires_at: string;
  not_before?: string;
  attempts?: string;
  signed_with?: string;
}

interface EntryView extends EntryText {
  use: string;
  status: string;
  badges: string[] | null;
  explanation: string;
  fleet_use: string;
  result: string;
  acknowledgment: string;
  acknowledge_command: string;
  blocked: string;
  is_history_unknown: boolean;
  remaining: string;
  review_command: string;
}

interface StepView extends EntryText {
  step: string;
  is_unreadable: boolean;
}

interface FleetView {
  redeemed_resources: string[];
  revoked_resources: string[];
  unused_resources: string[];
  blocked_resources?: string[];
  failures?: FailureView[];
  unreported_resources?: string[];
}

interface FailureView {
  resource: string;
  exit_code: number;
  attempts_left: number;
}

interface ResponsesView {
  may_approve: boolean;
  may_deny: boolean;
  may_cancel: boolean;
  note: string;
}

interface CertificateView {
  index: string;
  outcome: string;
  signers: number[];
  height: number;
  log_size: number;
  root: string;
  proof: string[] | null;
  file: string;
}

interface DetailsView extends EntryView {
  history: StepView[] | null;
  fleet: FleetView | null;
  diff: string;
  errors: string[] | null;
  certificate: CertificateView;
  responses: ResponsesView;
}

interface SearchView {
  entries: EntryView[];
  next_index: number;
  warning: string;
}

interface Sample {
  time: string;
  entries_per_second: number | null;
  p50_ms: number | null;
  p99_ms: number | null;
}

type SampleField = Exclude<keyof Sample, "time">;

interface MemberView {
  id: number;
  state: string;
  reason: string;
  is_leader: boolean;
  is_convicted: boolean;
  is_lagging: boolean;
  lag_entries: number;
  log_gaps: string;
}

interface SiteView {
  name: string;
  healthy_count: number;
  members: MemberView[];
}

interface Overview {
  name: string;
  council_id: string;
  principal: string;
  age_ms: number;
  reader_error: string;
  member_count: number;
  quorum_size: number;
  healthy_count: number;
  fault_margin: number;
  sites: SiteView[];
  is_deciding: boolean;
  height: number;
  log_size: number;
  samples: Sample[];
  evidence: EntryView[] | null;
}

interface IdentityView {
  principal: string;
  credential_id: string;
  fingerprint: string;
}

interface EnrollmentView {
  file: string;
  fingerprint: string;
}

interface ChallengeView {
  challenge: string;
}

interface DraftView extends ChallengeView {
  id: string;
}

interface AssertionBody {
  challenge: string;
  credential_id: string;
  authenticator_data: string;
  client_data_json: string;
  signature: string;
}

interface SubmissionView {
  index: string;
  outcome: string;
  explanation: string;
}

// Child is a node or a text, or a falsy value that stands for none.
type Child = Node | string | false | null | undefined;
