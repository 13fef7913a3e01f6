#include "coordinator/stored/store_keeper.h"

#include "coordinator/stored/restorer.h"

namespace ferry {
namespace {

std::shared_ptr<const Bytes> shared_bytes(std::string_view text) {
  return std::make_shared<const Bytes>(text.begin(), text.end());
}

}  // namespace

StoreKeeper::StoreKeeper(LeaderContext& context, const Membership& membership,
                         const BlobDirectory& directory, const Election::Entries& entries)
    : context_(context),
      membership_(membership),
      collector_(context, entries),
      filler_(context, membership, directory, collector_),
      inspector_(context, entries) {
  if (entries.contains(Restorer::kClaimKey)) context.store.claim = entries.at(Restorer::kClaimKey);
  if (context.store.exists()) mark();
}

void StoreKeeper::mark() {
  if (context_.farm.store_is_marked()) {
    lister_.review();
    return probe();
  }
  const auto hear = [this](const ObjectStore::Answer& answer) {
    const Runtime::Task again = lifetime_.guard([this] { mark(); });
    if (!answer.ok()) return context_.runtime.after(kCostlyPeriod, again);
    context_.farm.note_store_marked();
    context_.election.write({{FarmState::kKey, context_.farm.serialized()}}, again);
  };
  context_.store.link().put(context_.store.keys().marker(),
                            shared_bytes("This folder is a Ferry farm's.\n"),
                            lifetime_.guard(hear));
}

// So that an operator hears of trouble before an artist does.
void StoreKeeper::probe() {
  check_claims();
  const auto hear = [this](const ObjectStore::Answer& answer) {
    context_.runtime.after(answer.ok() ? kRepairDelay : kCostlyPeriod,
                           lifetime_.guard([this] { probe(); }));
  };
  context_.store.link().put(context_.store.keys().probe(),
                            shared_bytes(std::to_string(context_.runtime.random())),
                            lifetime_.guard(hear));
}

void StoreKeeper::check_claims() {
  const auto hear = [this](const ObjectStore::Answer& claims) {
    const std::string latest = Restorer::latest_claim(claims.entries);
    if (claims.ok()) is_superseded_ = !latest.empty() && latest != context_.store.claim;
  };
  context_.store.link().list(context_.store.keys().claims(), "", lifetime_.guard(hear));
}

// A listing that overlapped a deletion could show a blob that has gone, so those two take turns.
void StoreKeeper::review() {
  if (!context_.store.exists()) return;
  review_trouble();
  if (!context_.farm.store_is_marked()) return;
  filler_.review();
  inspector_.review();
  if (!collector_.is_busy()) lister_.review();
  if (lister_.is_busy()) return;
  if (!context_.store.is_backing_up && is_superseded_ == false) collector_.review();
}

void StoreKeeper::review_trouble() {
  std::string trouble = context_.store.link().trouble();
  if (is_superseded_ == true)
    trouble =
        "this farm has been restored on other machines, which may delete what it stores; stop it";
  const auto lacks_it = [&](WorkerNumber worker) { return !membership_.reaches_the_store(worker); };
  context_.store.is_failing =
      !trouble.empty() ||
      2 * std::ranges::count_if(membership_.up(), lacks_it) > std::ssize(membership_.up());
  for (const WorkerNumber worker : membership_.up()) {
    const Member& member = membership_[worker];
    if (trouble.empty() && !member.store_trouble.empty())
      trouble = fmt::format("{} (says {})", member.store_trouble, member.record.name());
  }
  if (trouble.empty() && !context_.store.trouble.empty())
    context_.runtime.info("the store works again");
  if (!trouble.empty() && context_.store.trouble.empty())
    context_.runtime.warn("the store is in trouble: {}", trouble);
  context_.store.trouble = std::move(trouble);
  context_.store.is_out_of_reach = context_.store.link().cannot_list();
}

}  // namespace ferry
