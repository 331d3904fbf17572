// The server makes this module: see settings in page.go.
declare const settings: {
  name: string;
  vote: string;
  bridge: boolean;
  client: string;
  folder: string;
  sizes: Record<string, number>;
  /** By language, then by key. A language that only the questions have has no texts. */
  texts: Record<string, Record<string, string>>;
};
export default settings;
