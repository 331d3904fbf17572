// What the page's scripts and the WebAssembly client say to each other.
// client/views.go is the other side. Times are in milliseconds since 1970, or 0 for none.

/** Every promise of the client is rejected with a Problem. */
interface Client {
  /**
   * Returns the manifest's fingerprint. It downloads the part for an id, which is empty if there is none, or the whole for "".
   * The amendments are empty if the page came without any, unless they are fetched anew.
   */
  open(vote: string, download: (id: string) => Promise<ArrayBuffer>, prefix: string, shelf: Shelf, engine: Engine, scratch: () => Shelf, amendments: (anew: boolean) => Promise<ArrayBuffer>): Promise<string>;
  /** Says where a code's vote stands, and gets ready for it until vote or leave is called. */
  signIn(code: string): Promise<Visit>;
  /** Says what is ticked so far, so that the ballots are ready by Cast. */
  choose(choices: Choice[]): void;
  leave(): void;
  /** Asks the office again about the code that is signed in. */
  enquire(code: string): Promise<Visit>;
  /** Asks a majority about it, after a Visit that is alone. */
  second(): Promise<Visit>;
  /** Stores the choices until they have their answer. This and the next five need a shelf that only this tab can write on. */
  keep(code: string, shelf: Shelf, choices: Choice[]): Promise<void>;
  /** Deletes the stored choices, unless their ballots have left. Reports whether any was still waiting. */
  withdraw(code: string, shelf: Shelf): Promise<boolean>;
  /** Carries the stored vote on, allowing for a household of votes that answer at once. It lodges once hurry is aborted. */
  vote(code: string, shelf: Shelf, report: (progress: Progress) => void, signal: AbortSignal, household: number, hurry: AbortSignal): Promise<Visit>;
  /** Asks the office what has become of held ballots, stores its answer, and reports whether one came soon. It casts nothing. */
  collect(code: string, shelf: Shelf): Promise<boolean>;
  /** Puts the receipts of a Visit that is unkept into the wallet. */
  restore(code: string, shelf: Shelf, receipts: string): Promise<void>;
  /** Erases the choices and the check code of the answered ballots in some referenda. */
  forget(code: string, shelf: Shelf, referenda: number[]): Promise<void>;
  /** Returns the receipts of a Visit without their choices, for a download. */
  toKeep(code: string, receipts: string): Promise<string>;
  wording(referendum: number, languages: string[]): Wording;
}

interface WholeClient extends Client {
  verify(receipts: string, code: string): Promise<Check[]>;
  /** Finds out what another device has cast with a code, given that device's check codes as typed. */
  checkChoices(code: string, checkCodes: string): Promise<Second>;
}

/** What a second device has found. */
interface Second {
  office: string;
  /** As in Visit. They are never stored. */
  receipts: string;
  found: { referendum: number; paper: boolean; state: "saved" | "held" | "notVoted" | "missed" | "unmatched" | "withdrawn" | "voteWithdrawn" | "belowFloor" | "uncounted"; choice?: number; failed?: string }[];
}

/** Keeps bytes by name. Calls take effect in order, and a put is on the disk once its promise is fulfilled. */
interface Shelf {
  get(name: string): Promise<Uint8Array | undefined>;
  put(name: string, value: Uint8Array): Promise<void>;
}

/** shuffle.Engine, with each list of 32-byte blocks joined into one array. */
interface Engine {
  agree(secret: Uint8Array, peers: Uint8Array<ArrayBuffer>): Promise<Uint8Array>;
  expand(seeds: Uint8Array<ArrayBuffer>, size: number): Promise<Uint8Array>;
}

interface Visit {
  wallet: string;
  office: string;
  questions: Question[];
  /** A choice still lacks its answer, or the office has something to say of a ballot that may count. */
  unfinished: boolean;
  /** Choices were stored. */
  chosen: boolean;
  /** As in Progress. */
  binding: boolean;
  /** The wallet could not be stored at the end of this vote. */
  unkept: boolean;
  /** A file of receipts that is locked with the code, or "". It shows the choices that are not forgotten. */
  receipts: string;
  /** Those of the saved and held ballots that are not forgotten. */
  checkCodes: string[];
  /** How far the office's clock is ahead of this device's. */
  skew: number;
  /** How many voters a question needs at the office for any of their ballots to be saved. */
  floor: number;
  /** The option that a test code is to choose, or "" for a resident's code. */
  testAnswer: string;
  notOnRoll: boolean;
  /** Only one replica has been asked. */
  alone: boolean;
  /** Why the office could not be asked. The hours are then unknown. */
  unheard?: Problem;
}

interface Question {
  referendum: number;
  opens: number;
  lastCall: number;
  closes: number;
  hours: "early" | "open" | "late" | "closed" | "unknown";
  /** The office says that this code has voted on it. */
  used: boolean;
  /** The office says that it holds a ballot of this code, or did at the close. */
  held: boolean;
  /** The office says that officials have withdrawn the vote, or have cancelled this code before it voted. */
  barred: "" | "voteWithdrawn" | "cancelled";
  /** The plan gives it paper polls, which can outlast the online ones. */
  paper: boolean;
  /** The office says that too few have voted on it so far for a ballot to be saved. */
  belowFloor: boolean;
  /** It has no choice once the wallet has forgotten that. */
  result?: { choice?: number; state: "saved" | "held" | "notSaved" | "notKnown"; lodged: boolean; problem?: Problem };
}

/** The choice is an option's index, or -1 for no answer. */
type Choice = [referendum: number, choice: number];

interface Wording { language: string; paragraphs: string[]; options: string[]; role: "" | "initiative" | "counter_proposal" | "tie_break" | "test" }
interface Progress {
  stage: string;
  count: number;
  needed: number;
  saved: number;
  skew: number;
  /** Ballots have left the device and may count, so it is too late to withdraw them. */
  binding: boolean;
  /** The first of the chosen questions, without any extension. */
  lastCall?: number;
}

interface Problem {
  key: string;
  detail: string;
  /** What became of the notice of a voter who began in time, and was kept out. */
  notice?: "unconfirmed" | "recorded" | "inSeal" | "declined";
}

interface Check {
  referendum: number;
  /** The code has shown that the ballot is its voter's own. */
  own: boolean;
  /** Only if it is, or the file was unlocked with its code. */
  choice?: number;
  standing: "held" | "pending" | "withdrawn" | "reinstated" | "voteWithdrawn" | "belowFloor" | "counted" | "uncounted" | "unreachable" | "otherVote" | "heldOtherVote" | "broken" | "displaced";
  /** Its total has offices whose vote was withdrawn. */
  withdrawals: boolean;
  /** As in Question. */
  paper: boolean;
  office: string;
  seals: { office: string; ballots: number; noAnswer: number }[];
}

/** From wasm_exec.js. */
declare class Go {
  importObject: WebAssembly.Imports;
  run(instance: WebAssembly.Instance): Promise<void>;
}

/** Set by a client when it starts. */
declare var startedClient: Client;
/** The one that casts, once it is open. */
declare var referendumClient: Client;
/** The one that was loaded beside it to check a count, which knows every question. */
declare var checkingClient: WholeClient | undefined;
