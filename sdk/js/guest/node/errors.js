// Errors with the codes by which libraries know Node's.

/** @type {(Class: ErrorConstructor, code: string, message: string, details?: object) => Error} */
export const coded = (Class, code, message, details) => Object.assign(new Class(message), { code }, details);
