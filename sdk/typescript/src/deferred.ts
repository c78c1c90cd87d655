/** A promise that is settled from outside. Its rejection is not an error if nobody awaits it. */
export class Deferred<Value> {
  readonly promise: Promise<Value>;
  resolve!: (value: Value | Promise<Value>) => void;
  reject!: (reason: Error) => void;

  constructor() {
    this.promise = new Promise((resolve, reject) => Object.assign(this, { resolve, reject }));
    this.promise.catch(() => {});
  }
}

/** Returns `promise` in a form whose rejection need not be handled. */
export function allowIgnoring<Value>(promise: Promise<Value>): Promise<Value> {
  promise.catch(() => {});
  return promise;
}
