#include "coordinator/recall/other_keepers.h"

namespace ferry {
namespace {

constexpr size_t kMostStandbys = 16;

}  // namespace

OtherKeepers::OtherKeepers(LeaderContext& context, const Membership& membership, Recall& recall,
                           RecentCopies& recent)
    : context_(context),
      membership_(membership),
      recall_(recall),
      recent_(recent),
      stored_(context, recall, recent) {
  recent.belong_to(context.lineage(), context.store.exists());
  const auto read = [&recent](const Recall::Take& take, const std::function<void(bool)>& done) {
    for (const auto& entry : recent.all()) take(entry.second);
    done(true);
  };
  // A new copy would hide the news, and this term is about to end.
  if (recall.hear(context.endpoint.transport().address(), recent.newest_serial(), read)) return;
  // The last leader may have died before the store had its last changes.
  for (pb::RecordCopy& copy : context.history.dated_copies()) recent.add(std::move(copy));
  context.history.on_committed = std::bind_front(&RecentCopies::add, &recent);
}

void OtherKeepers::hear(const pb::TakeRoll& roll) {
  if (!roll.standby().empty() && standbys_.size() < kMostStandbys &&
      standbys_.try_emplace(roll.standby()).second)
    ask(roll.standby());
}

void OtherKeepers::ask(const Address& address) {
  const auto read = [this, address](const Recall::Take& take,
                                    const std::function<void(bool)>& done) {
    recall_.read(address, take, done);
  };
  const auto hear = [this, address, read](const pb::Response& response) {
    const pb::RecordCopies& page = response.copies();
    if (page.copies().empty()) {
      standbys_.erase(address);
      return;
    }
    const uint64_t newest = page.farm() == context_.lineage() ? page.copies(0).serial() : 0;
    standbys_.at(address) = {.is_checked = !recall_.hear(address, newest, read), .is_busy = false};
  };
  pb::Request request;
  request.set_read_copies(RecentCopies::kOnlyNewest);
  context_.endpoint.call(address, std::move(request), kCallTimeout, lifetime_.guard(hear));
}

void OtherKeepers::review() {
  for (auto& [address, standby] : standbys_) {
    if (standby.is_checked && !standby.is_busy && standby.next != recent_.end())
      give(address, standby);
  }
}

void OtherKeepers::give(const Address& address, Standby& standby) {
  standby.is_busy = true;
  pb::Request request;
  *request.mutable_keep_copies() = recent_.pass_on(standby.next, context_.history);
  const auto hear = [this, address](const pb::Response& response) {
    standbys_.at(address).is_busy = false;
    if (!response.error().empty()) standbys_.erase(address);
  };
  context_.endpoint.call(address, std::move(request), kCallTimeout, lifetime_.guard(hear));
}

// A store that is down or slow must not hold up the farm, and a leader does not know how many
// standbys there are.
bool OtherKeepers::are_awaited() const {
  return context_.runtime.now() - elected_at_ < kReportingTime &&
         (stored_.is_awaited() || may_lack_witnesses());
}

// Every worker that is up soon has the mark of a change, so a few absent workers or empty disks
// hide nothing.
bool OtherKeepers::may_lack_witnesses() const {
  const auto& known = membership_.known();
  const auto lacking = static_cast<size_t>(std::ranges::count_if(
      known, [&](const auto& entry) { return !recall_.has_served(entry.second); }));
  return lacking > 0 && 2 * lacking >= known.size();
}

}  // namespace ferry
