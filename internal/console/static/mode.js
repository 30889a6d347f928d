// bulwark portal serves its own version of this module.

/** @type {boolean} */
export const isPortal = false;
