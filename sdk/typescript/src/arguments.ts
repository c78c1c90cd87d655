/** Run-time checks of what untyped callers pass, so that no instruction is ignored or coerced. */

/** Lists every property of `Value`. The compiler keeps it complete. */
export type PropertySet<Value> = Record<keyof Value, true>;

/** Throws a RangeError if `value` defines a property outside `known`, or one as null. `name` appears in the error. */
export function checkProperties<Value extends object>(
  name: string,
  value: Value,
  known: NoInfer<PropertySet<Value>>,
): void {
  if (typeof value !== "object" || value === null) {
    throw new RangeError(`${name} is ${describeValue(value)}, expected an object`);
  }
  for (const property in value) {
    // The SDK's own replies carry $typeName, and an order from one may be submitted again.
    if (!Object.hasOwn(known, property) && value[property] !== undefined && property !== "$typeName") {
      throw new RangeError(
        `${name} has the unknown property ${JSON.stringify(property)}, expected only ${Object.keys(known).join(", ")}`,
      );
    }
    if (value[property] === null) {
      throw new RangeError(`${property} is null in ${name}, expected a value; omit an optional property instead`);
    }
  }
}

/** Throws a RangeError if `method` received arguments after its last parameter. */
export function checkNoExtraArguments(method: string, extraArguments: unknown[]): void {
  const extra = extraArguments.find((argument) => argument !== undefined);
  if (extra !== undefined) {
    throw new RangeError(`${method} has the unsupported argument ${describeValue(extra)}`);
  }
}

export function checkBoolean(field: string, value: boolean): boolean {
  if (typeof value !== "boolean") {
    throw new RangeError(`${field} is ${describeValue(value)}, expected true or false`);
  }
  return value;
}

/** Omits an object's values, which may be secret. */
function describeValue(value: unknown): string {
  if (typeof value === "object" && value !== null) {
    return `{ ${Object.keys(value).join(", ")} }`;
  }
  return typeof value === "string" ? JSON.stringify(value) : String(value);
}
