export interface Member {
  name: string;
  key: string;
  epoch?: number;
  address?: string;
  client_address?: string;
}

export interface MatcherSignature {
  signer: number;
  signature: string;
}
