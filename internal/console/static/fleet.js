// The summary of a fleet. Its first and last names alone would hide the groups between them.

// A longer list of groups is merged by shorter prefixes, down to the first segment.
const MAX_GROUP_COUNT = 8;

/**
 * Returns names by their parent, cut to at most segmentCount segments.
 * @param {string[]} names
 * @param {number} segmentCount
 */
function groupNames(names, segmentCount) {
  /** @type {Map<string, string[]>} */
  const groups = new Map();
  for (const name of names) {
    const prefix = name.split("/").slice(0, -1).slice(0, segmentCount).join("/");
    if (!groups.has(prefix)) groups.set(prefix, []);
    groups.get(prefix)?.push(name);
  }
  return groups;
}

/**
 * Returns a line for each group of the entry's resources, smallest first. It is empty unless the entry is about a fleet.
 * @param {EntryText} entry
 */
export function listGroups(entry) {
  const names = entry.resources ? entry.resources.split("\n") : [];
  let segmentCount = Math.max(1, ...names.map((name) => name.split("/").length - 1));
  while (segmentCount > 1 && groupNames(names, segmentCount).size > MAX_GROUP_COUNT) segmentCount--;
  return [...groupNames(names, segmentCount)].sort(([, first], [, second]) => first.length - second.length)
    .map(([prefix, members]) => members.length === 1 ? members[0] : `${members.length} ${prefix ? `in ${prefix}` : "without a slash"}`);
}

/**
 * @param {EntryText} entry
 * @param {string[]} groups is the result of listGroups
 */
export const formatFleet = (entry, groups) => `${entry.resources.split("\n").length} resources in ${groups.length} groups`;
