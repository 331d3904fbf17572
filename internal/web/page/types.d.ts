// What the page's scripts and the WebAssembly client say to each other.
// client/views.go is the other side.

/** Every promise of the client is rejected with a Problem. */
interface Client {
  open(manifest: ArrayBuffer, prefix: string, shelf: Shelf): Promise<Vote>;
  signIn(code: string): Promise<Visit>;
  vote(code: string, choices: Choice[], report: (progress: Progress) => void): Promise<Visit>;
  verify(receipts: string): Promise<Check[]>;
}

/** Keeps bytes by name. A put is on the disk once its promise is fulfilled. */
interface Shelf {
  get(name: string): Promise<Uint8Array | undefined>;
  put(name: string, value: Uint8Array): Promise<void>;
}

interface Vote { name: string; fingerprint: string }

interface Visit {
  wallet: string;
  office: string;
  questions: Question[];
  /** The wallet has a choice that still lacks its answer. */
  unfinished: boolean;
  /** The text of a file of receipts, or "". */
  receipts: string;
}

interface Question {
  id: string;
  text: string;
  options: string[];
  opens: number;
  closes: number;
  result?: { option: string; saved: boolean; problem?: Problem };
}

interface Choice { id: string; option: string }
interface Progress { stage: string; count: number; needed: number }
interface Problem { key: string; detail: string }

interface Check {
  question: string;
  option: string;
  standing: "pending" | "counted" | "uncounted" | "unreachable" | "broken";
  office: string;
  seals: { office: string; ballots: number }[];
}

/** The content of settings.json. */
interface Settings {
  bridge: boolean;
  clientSize: number;
  /** By language, then by key. */
  texts: Record<string, Record<string, string>>;
}

/** From wasm_exec.js. */
declare class Go {
  importObject: WebAssembly.Imports;
  run(instance: WebAssembly.Instance): Promise<void>;
}

/** Set by the client when it starts. */
declare var referendumClient: Client;
