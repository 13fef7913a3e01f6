#include "coordinator/stored/store_keeper.h"

#include "coordinator/stored/store_choice.h"

namespace ferry {
namespace {

std::shared_ptr<const Bytes> shared_bytes(std::string_view text) {
  return std::make_shared<const Bytes>(text.begin(), text.end());
}

}  // namespace

StoreKeeper::StoreKeeper(LeaderContext& context, const Membership& membership,
                         const BlobDirectory& directory, PutCheck& put_check,
                         const Election::Entries& entries)
    : context_(context),
      membership_(membership),
      collector_(context, entries),
      filler_(context, membership, directory, collector_, put_check),
      inspector_(context, entries),
      probe_(context, entries) {
  for (const auto& farm : parse_records<pb::FarmRecord>(entries, FarmState::kKey)) {
    if (farm.store().empty() || farm.store() == context.farm.store()) continue;
    leave_store(farm.store(), context.farm.store(), entries, context.election);
    probe_.note_move();
  }
  if (context.store.exists()) mark();
}

void StoreKeeper::mark() {
  if (context_.farm.store_is_marked()) {
    lister_.review();
    return probe_.start();
  }
  const auto hear = [this](const ObjectStore::Answer& answer) {
    const Runtime::Task again = lifetime_.guard([this] { mark(); });
    if (!answer.ok()) return context_.runtime.after(kCostlyPeriod, again);
    context_.farm.note_store_marked();
    context_.save_farm(again);
  };
  context_.store.link().put(context_.store.keys().marker(),
                            shared_bytes("This folder is a Ferry farm's.\n"),
                            lifetime_.guard(hear));
}

// A listing that overlapped a deletion could show a blob that has gone, so those two take turns.
void StoreKeeper::review(bool may_collect) {
  if (!context_.store.exists()) return;
  review_trouble();
  if (!context_.farm.store_is_marked()) return;
  filler_.review();
  inspector_.review();
  if (!collector_.is_busy()) lister_.review();
  if (lister_.is_busy() || !may_collect || context_.store.is_out_of_reach) return;
  if (!context_.store.is_backing_up && !context_.claim.is_lost()) collector_.review();
}

void StoreKeeper::review_trouble() {
  std::string trouble = context_.store.link().trouble();
  if (context_.claim.is_lost()) trouble = context_.claim.describe_loss();
  const auto lacks_it = [&](WorkerNumber worker) { return !membership_.reaches_the_store(worker); };
  context_.store.is_failing =
      !trouble.empty() ||
      2 * std::ranges::count_if(membership_.up(), lacks_it) > std::ssize(membership_.up());
  context_.store.fails_for_all =
      !trouble.empty() || std::ranges::all_of(membership_.up(), lacks_it);
  for (const WorkerNumber worker : membership_.up()) {
    const Member& member = membership_[worker];
    if (trouble.empty() && !member.store_trouble.empty())
      trouble = fmt::format("{} (says {})", member.store_trouble, member.record.name());
  }
  const std::string& given = context_.options.store;
  if (trouble.empty() && !given.empty() && given != context_.farm.store()) {
    trouble = fmt::format("the farm has left {}, which is still the --store of {}; give it {}",
                          given, context_.options.name, context_.farm.store());
  }
  if (trouble.empty() && !context_.store.trouble.empty())
    context_.runtime.info("the store works again");
  if (!trouble.empty() && context_.store.trouble.empty())
    context_.runtime.warn("the store is in trouble: {}", trouble);
  context_.store.trouble = std::move(trouble);
}

void StoreKeeper::review_reach() {
  StoreCatalog& store = context_.store;
  store.is_out_of_reach =
      store.exists() && (store.is_unheard() || store.link().cannot_list() ||
                         store.is_unseen_since_an_outage() || store.is_too_slow_for_notices);
}

}  // namespace ferry
