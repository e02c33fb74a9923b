// The parts of the API's answers that the pages read.

export interface Status {
  leader: string | null;
  executors_up: number;
  anchors_up: number;
  programs: Record<string, number>;
  problem_details: { severity: string; text: string }[];
  store_nodes: { name: string; role: string; state: string }[];
}

export interface Node {
  name: string;
  role: string;
  state: string;
  rack: string | null;
  api_url: string | null;
  is_cordoned: boolean;
  programs: number;
  connections: number;
  vitals: (Record<string, number> & { pressure: { load: Record<string, number> } }) | null;
}

export interface Event {
  at_ms: number;
  subject: string;
  text: string;
  failover: Failover | null;
}

interface Failover {
  began_earlier: boolean;
  detected_ms: number;
  sealed_ms: number | null;
  committed_ms: number | null;
  programs: number;
  recovered: { running_ms: number; recovery: Record<string, number> }[];
}

/** An enum in JSON. */
export type Variant = string | Record<string, unknown>;

export interface Inspection {
  name: string;
  id: number;
  app: string;
  revision: number | null;
  state: string;
  stopping: boolean;
  held: boolean;
  paused: boolean;
  epoch: number;
  executor: string | null;
  standbys: string[];
  started_at_ms: number;
  outcome: Variant | null;
  past: { epoch: number; executor: string; ending: Variant; ended_at_ms: number }[];
  history: { latest: { checkpoint: { layers: { bytes: number }[] } } };
}

export interface Stream {
  kind: string;
  anchor: string | null;
  to: string | null;
  key: string | null;
  held: boolean;
  request?: string;
  received_bytes: number;
  sent_bytes: number;
}

export type Text = string | { base64: string };

export interface TurnList {
  turns: Turn[];
  missing: Missing[];
  more: boolean;
}

export interface Missing {
  first: number;
  last: number | null;
  why: string;
}

/** What was said is there only in a turn that has been read. */
export interface Turn {
  turn: number;
  at: string;
  cause: string;
  ms: number | null;
  revision: number | null;
  incomplete?: boolean;
  left_behind?: boolean;
  calls: Call[];
  logs?: Text;
  messages?: Message[];
}

export interface Message {
  incoming: boolean;
  connection: number;
  kind: string;
  head?: Text;
  body: Text;
}

export interface Call {
  method: string;
  url: string;
  key: string;
  status: number | null;
  start_ms: number;
  ms: number | null;
  request_head?: Text;
  request?: Text;
  response_head?: Text;
  response?: Text;
}

export interface Replaying {
  percent: number;
  reading: string;
}
