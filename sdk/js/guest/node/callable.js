// Node's classes are old enough to be called without `new`, and on the object of a subclass.

/**
 * The class must have no private fields, since they cannot be copied.
 * @template {new (...args: any[]) => any} Class
 * @param {Class} original
 * @returns {Class}
 */
export function callable(original) {
  const apply = (/** @type {Class} */ _, /** @type {any} */ self, /** @type {any[]} */ args) =>
    self instanceof original ? Object.assign(self, new original(...args)) : new original(...args);
  return (original.prototype.constructor = new Proxy(original, { apply }));
}
