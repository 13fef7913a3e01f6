#include "worker/trace/trace_outbox.h"

#include <algorithm>

#include "base/x.h"
namespace ferry {

TraceOutbox::Attempt TraceOutbox::enter(const Ticket& ticket) {
  Attempt& recent =
      recent_[scramble(uint64_t{ticket.home} << 32 | ticket.attempt) % recent_.size()];
  if (recent >= accounts_.size() || accounts_[recent].ticket != ticket) {
    recent = static_cast<Attempt>(accounts_.size());
    accounts_.push_back({ticket});
  }
  return recent;
}

RunBuffer TraceOutbox::take() {
  RunBuffer runs;
  runs.records().reserve(2 * leaving_.size());
  write_rays(runs);
  for (const Account& account : accounts_) write_results(account, runs);
  clear();
  return runs;
}

void TraceOutbox::clear() {
  accounts_.clear();
  credits_.clear();
  lights_.clear();
  first_hits_.clear();
  splits_.clear();
  leaving_.clear();
  departures_.clear();
}

void TraceOutbox::write_rays(RunBuffer& runs) {
  // A run keeps its rays' order, in which neighbours are of one pixel.
  std::ranges::stable_sort(departures_, {}, &Departure::run);
  for (size_t i = 0; i < departures_.size(); ++i) {
    const auto [run, start, bytes] = departures_[i];
    append(runs.records(), ByteView(leaving_).subspan(start, bytes));
    if (i + 1 < departures_.size() && departures_[i + 1].run == run) continue;
    runs.end_run(static_cast<WorkerNumber>(run >> 32), ticket(static_cast<Attempt>(run)),
                 RunKind::kRays);
  }
}

void TraceOutbox::write_results(const Account& account, RunBuffer& runs) {
  if (account.is_lost) return runs.end_run(account.ticket.home, account.ticket, RunKind::kLost);
  for (uint32_t i = account.last_credit; i != kNoEntry; i = credits_[i].previous)
    merger_.add_credit(credits_[i].pixel, credits_[i].value);
  for (uint32_t i = account.last_light; i != kNoEntry; i = lights_[i].previous)
    merger_.add_light(lights_[i].pixel, lights_[i].value);
  for (uint32_t i = account.last_first_hit; i != kNoEntry; i = first_hits_[i].previous)
    merger_.add_first_hit(first_hits_[i].pixel, first_hits_[i].value);
  for (uint32_t i = account.last_split; i != kNoEntry; i = splits_[i].previous)
    merger_.note_split({splits_[i].pixel, splits_[i].value});
  if (!merger_.take(runs.records()) && KNOB(NOEMPTY, 0)) return;
  runs.end_run(account.ticket.home, account.ticket, RunKind::kResults);
}

}  // namespace ferry
