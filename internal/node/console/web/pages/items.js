// What an item of the ledger is, and what its replay would meet and do.

import { count, moment, plural, title } from '../lib/format.js';

export const isCreation = item => item.kind === 'creation';

/** A rescued write may have no seq. */
export function labelOf(item) {
  if (isCreation(item)) return `Creation, at home in ${title(item.home)}`;
  return item.seq ? `Seq ${count(item.seq)}` : 'Rescued write';
}

export function nameOf(item) {
  if (isCreation(item)) return `the creation of ${item.tenant}`;
  return `${item.seq ? `seq ${count(item.seq)}` : 'a rescued write'} of ${item.tenant}`;
}

export function originOf({ written_unix_ms: written, outcome_unknown: rescued, epoch, term }) {
  const when = `Written ${written ? moment(written) : 'at an unknown time'}`;
  return rescued ? `${when} · rescued after damage` : `${when} under epoch ${epoch} · stranded in term ${term}`;
}

export const verbOf = asked => ['put', 'delete', 'add', 'merge', 'check', 'next'].find(verb => verb in asked);

/** Sets a sequence's name apart from every record's key, which can have no control character. */
export const sequenceMark = '\0';

/** A next names its sequence under its verb, and need have no record. */
const keyOf = asked => asked.into ?? ('next' in asked ? sequenceMark + asked.next : asked[verbOf(asked)]);

/** Maps each key to the operations that the client sent for it. It is empty for plain puts and deletes. */
export const askedByKey = item => Map.groupBy(item.asked ?? [], keyOf);

/** Whether a replay works these operations out on the record as it is. If not, it replaces the record. */
export const onlyEdit = (asked = []) => asked.length > 0 && !asked.some(each => 'put' in each || 'delete' in each);

const hasAdd = item => item.asked?.some(asked => 'add' in asked);

/** Whether a record is not as the write found it, or may not be. */
export const changedSince = (op, item) => op.current !== op.before || op.key === item.conflict_key;

/** Says why an open item cannot be replayed here, even by force, if that is so. */
export function obstacle(item) {
  const { conflict, conflict_key: key, force_refusal: refusal } = item;
  if (isCreation(item) || !conflict) return undefined;
  if (conflict === 'earlier' && !key) {
    return 'It needs an earlier item, as when its tenant’s creation was stranded too: decide on that first.';
  }
  if (conflict === 'tenant') return 'The tenant that it was written to is gone, or its name may now be another’s.';
  if (item.may_be_in_force && hasAdd(item)) {
    return 'Its add could count twice, so it is never replayed.';
  }
  if (conflict === 'quota') return 'It would take the tenant past its quota, even by force.';
  if (conflict === 'guard') {
    const why = refusal ? `: ${refusal}` : ', once the earlier items are made';
    return `What it asked is no longer allowed, even by force${why}.`;
  }
  if (refusal && conflict === 'earlier') return `It needs an earlier item, even by force: ${refusal}.`;
  if (refusal) return `Even force would be refused just now: ${refusal}.`;
  if (item.current_omitted) {
    return 'Changed since, or may have been. This page cannot show what a force would overwrite: '
      + `read the records, and then use \`homeport stranded replay ${item.id} --force\`.`;
  }
  return undefined;
}

/** Says what a replay of an open item would meet, if it has no obstacle. */
export function prospect(item, earlier) {
  const { asked, conflict, conflict_key: key } = item;
  if (isCreation(item)) {
    return conflict ? 'The name has since been created by another request.' : 'A replay creates the tenant again.';
  }
  if (!conflict) return asked ? 'A replay works out again what it asked.' : 'Its records are as it found them.';
  const awaited = earlier.find(each => each.state === 'open' && each.seq && each.ops.some(op => op.key === key));
  const effect = onlyEdit(askedByKey(item).get(key)) ? 'go on top of' : 'overwrite';
  return {
    written: `Changed since: a replay would ${effect} that.`,
    unknown: item.before_unknown ? 'What it found is not known.' : 'A record may have been changed or deleted since.',
    earlier: awaited
      ? `It builds on seq ${count(awaited.seq)}: decide on that first.`
      : 'It builds on a stranded write that has not been replayed.',
    key: 'A different write has since used its idempotency key.',
  }[conflict];
}

/** What else must be known before a decision, whatever the conflict. */
export const cautions = item => [
  item.outcome_unknown && 'It was rescued from a damaged log, and its client may have been refused.',
  item.may_be_in_force && 'The tenant may have this write already, so replaying it may undo later ones.',
  item.incomplete && 'It was made up from its records after damage, and may be only a part of the write.',
  item.ops.some(op => op.if_match || op.if_absent) && !hasAdd(item)
    && 'Its client set a condition, which a replay does not check.',
  item.resolves && `Its replay supersedes ${plural(item.resolves.length, 'other stranded write')}.`,
].filter(Boolean);
