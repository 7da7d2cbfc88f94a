#include <map>
#include <set>

#include "base/text.hpp"
#include "ledger/judging.hpp"

// Who belongs to the cluster, and whose credentials are ended.
namespace tickrec::ledger {
namespace {

// Time to give a drained machine a new disk. After that it may be anybody's.
constexpr uint64_t kAdmittedAfterRetiringMs = 24 * uint64_t{3'600'000};

// One address has one recorder, so whoever was there before has lost its disk or has left.
// `newcomers` are ids, by their addresses.
void displace_others(TypedTable& rows, const std::map<std::string, Bytes>& newcomers) {
  for (auto& [key, member] : rows.under<MemberRow>(kMemberRows)) {
    const auto newcomer = newcomers.find(member.recorder().address());
    if (newcomer == newcomers.end() || newcomer->second == member.recorder().id() ||
        member.absent())
      continue;
    member.set_absent(true);
    rows.put(key, member);
  }
}

// Each old folder names a few others, so together they name all.
void await_others(Judging& judging, const Join& join) {
  TypedTable& rows = judging.rows;
  std::set<std::string> taken;
  for (const auto& [key, member] : rows.under<MemberRow>(kMemberRows)) {
    if (member.joined()) taken.insert(member.recorder().address());
  }
  for (const protocol::RecorderInfo& other : join.others()) {
    const Bytes key = member_key(RecorderId(other.id()));
    MemberRow member = rows.get<MemberRow>(key).value_or(MemberRow());
    if (!member.recorder().address().empty() || other.address().empty()) continue;
    *member.mutable_recorder() = other;
    member.set_awaited(true);
    if (!is_retired(member)) admit(judging, other.address());
    member.set_absent(member.absent() || taken.contains(other.address()));
    rows.put(key, member);
  }
}

size_t machines_left_by(const TypedTable& rows, const SetDrain& drain) {
  std::set<BytesView> away(drain.silent().begin(), drain.silent().end());
  away.insert(drain.recorder());
  std::set<std::string> machines(drain.joining_machines().begin(), drain.joining_machines().end());
  for (const auto& [key, member] : rows.under<MemberRow>(kMemberRows)) {
    if (is_at_work(member) && !away.contains(member.recorder().id()))
      machines.insert(member.recorder().machine());
  }
  return machines.size();
}

// All but displace_others(), which reads every row. False if it is refused.
bool add_member(Judging& judging, const Join& join) {
  TypedTable& rows = judging.rows;
  const RecorderId id(join.recorder().id());
  MemberRow member = rows.get<MemberRow>(member_key(id)).value_or(MemberRow());
  if (member.joined() && member.recorder().address() != join.recorder().address()) {
    judging.refuse(Answer::AT_ANOTHER_ADDRESS, "recorder {} belongs at {}", id,
                   printable(member.recorder().address()));
    return false;
  }
  if (!member.joined() && !join.admitted() && !may_join(judging, join.recorder().address())) {
    judging.refuse(Answer::NOT_ADMITTED, "nobody has admitted {}",
                   printable(join.recorder().address()));
    return false;
  }
  if (!is_retired(member)) admit(judging, join.recorder().address());
  *member.mutable_recorder() = join.recorder();
  member.set_joined(true);
  member.set_absent(false);
  member.set_accounted_for(false);
  member.set_awaited(join.has_old_records() && !rows.totals().open());
  rows.put(member_key(id), member);
  return true;
}

}  // namespace

void apply(Judging& judging, const Joins& joins) {
  std::map<std::string, Bytes> newcomers;
  for (const Join& join : joins.joins()) {
    Judging alone = judging;
    if (add_member(alone, join)) newcomers[join.recorder().address()] = join.recorder().id();
  }
  displace_others(judging.rows, newcomers);
}

void apply(Judging& judging, const Join& join) {
  if (!add_member(judging, join)) return;
  TypedTable& rows = judging.rows;
  displace_others(rows, {{join.recorder().address(), join.recorder().id()}});
  TotalsRow totals = rows.totals();
  if (!join.has_old_records() || totals.open()) return;
  await_others(judging, join);
  totals.set_upgraded_unix_ms(judging.context.unix_ms);
  rows.put(kTotalsKey, totals);
}

void apply(Judging& judging, const Move& move) {
  const RecorderId id(move.recorder());
  std::optional<MemberRow> member = judging.rows.get<MemberRow>(member_key(id));
  if (!member) return judging.refuse(Answer::NO_SUCH_MEMBER, "there is no recorder {}", id);
  end_admission(judging, member->recorder().address(), 0);
  admit(judging, move.address());
  member->mutable_recorder()->set_address(move.address());
  member->set_absent(false);
  judging.rows.put(member_key(id), *member);
  displace_others(judging.rows, {{move.address(), id.bytes()}});
}

void apply(Judging& judging, const SetDrain& drain) {
  const RecorderId id(drain.recorder());
  MemberRow member = judging.rows.get<MemberRow>(member_key(id)).value_or(MemberRow());
  if (!member.has_recorder() && drain.info().id() != id.view())
    return judging.refuse(Answer::NO_SUCH_MEMBER, "there is no recorder {}", id);
  if (!member.has_recorder()) *member.mutable_recorder() = drain.info();

  const bool finishes = drain.state() == MemberRow::DRAINED;
  const bool is_late = member.version() > judging.change.seen();
  if (is_late && member.state() == drain.state() && !finishes) return;
  if (is_late || (finishes && member.state() == MemberRow::ACTIVE)) {
    return judging.refuse(Answer::CHANGED,
                          "meanwhile, someone has begun or undone a drain of recorder {}", id);
  }
  if (drain.state() == MemberRow::DRAINING && member.state() == MemberRow::ACTIVE) {
    const size_t left = machines_left_by(judging.rows, drain);
    if (left < judging.context.copies) {
      return judging.refuse(
          Answer::TOO_FEW_MACHINES,
          "marks need {} machines, and only {} would be left; add a recorder first",
          judging.context.copies, left);
    }
  }
  member.set_state(drain.state());
  if (is_retired(member))
    end_admission(judging, member.recorder().address(), kAdmittedAfterRetiringMs);
  if (member.joined() && is_at_work(member)) admit(judging, member.recorder().address());
  // The end of a drain is nobody's decision, so it does not make an undo late.
  if (!finishes) {
    member.set_version(judging.context.entry);
    member.set_version_time_ms(judging.context.time_ms);
  }
  judging.rows.put(member_key(id), member);
}

void apply(Judging& judging, const NoteSilence& note) {
  const auto set = [&](const auto& ids, void (MemberRow::*set_flag)(bool), bool value) {
    for (const Bytes& id : ids) {
      const Bytes key = member_key(RecorderId(id));
      std::optional<MemberRow> member = judging.rows.get<MemberRow>(key);
      if (!member) continue;
      (*member.*set_flag)(value);
      judging.rows.put(key, *member);
    }
  };
  set(note.absent(), &MemberRow::set_absent, true);
  set(note.accounted_for(), &MemberRow::set_accounted_for, true);
  set(note.heard_again(), &MemberRow::set_accounted_for, false);
}

void apply(Judging& judging, const Revoke& revoke) {
  RevocationRow row;
  *row.mutable_stamp() = judging.stamp();
  const auto add = [&](const Bytes& key) {
    if (!judging.rows.has(key)) judging.rows.put(key, row);
  };
  for (const std::string& token_id : revoke.token_ids()) add(token_key(token_id));
  for (const Bytes& digest : revoke.certificates()) add(certificate_key(digest));
}

bool require_upgraded(Judging& judging) {
  TotalsRow totals = judging.rows.totals();
  if (totals.open()) return true;
  for (const auto& [key, member] : judging.rows.under<MemberRow>(kMemberRows)) {
    if (!holds_up_changes(member)) continue;
    judging.refuse(Answer::UPGRADING, "nothing was changed: {}", why_awaited(member.recorder()));
    return false;
  }
  totals.set_open(true);
  judging.rows.put(kTotalsKey, totals);
  return true;
}

}  // namespace tickrec::ledger
