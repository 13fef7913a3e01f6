#include "client/bake/round_share.h"

namespace ferry {
namespace {

constexpr std::chrono::seconds kAnnouncementPeriod{2};

enum RoundStep { kGeometry, kImages };

std::vector<size_t> tasks_of(const Dealt& dealt) {
  std::vector<size_t> tasks;
  for (const auto& entry : dealt) tasks.push_back(entry.first);
  return tasks;
}

}  // namespace

void RoundShare::announce() {
  if (readers_.count() == 1 || FarmClient::Clock::now() < next_announcement_) return;
  readers_.store({{{BlobId{0, orders_.round}, orders_.encode()}}});
  readers_.post({orders_.round});
  next_announcement_ = FarmClient::Clock::now() + kAnnouncementPeriod;
}

std::optional<RoundOrders> RoundShare::look_up(ReaderGroup& readers, uint64_t round,
                                               const TaskPlan& plan) {
  const Bytes found = readers.look_up({{BlobId{0, round}}})[0];
  if (found.empty()) return std::nullopt;
  RoundOrders orders = RoundOrders::decode(found);
  if (orders.plan != hash_of_plan(plan)) {
    throw BadInput(
        "{}: this reader has other cells than the first, because the file or the farm's workers "
        "changed as they began; run this one again",
        plan.source_name());
  }
  return orders;
}

RoundShare::RoundShare(ReaderGroup& readers, TaskPlan& plan, RoundOrders orders,
                       BakeRound::Context context)
    : readers_(readers), plan_(plan), orders_(std::move(orders)), context_(std::move(context)) {}

bool RoundShare::send_geometry() {
  return readers_.do_own_shares(hash_of(orders_.round, kGeometry), [&](uint32_t share) {
    BakeRound round(context_, orders_.round, orders_.geometry);
    const Delivered delivered = round.deliver([&] {
      plan_.send_geometry(share, tasks_of(orders_.geometry),
                          std::bind_front(&BakeRound::take, &round), [](size_t) {});
    });
    own_lists_[share] = delivered.encode();
    if (readers_.count() > 1) readers_.store({{{key_of_list(share), own_lists_[share]}}});
  });
}

void RoundShare::feed_alone(BakeRound& round) {
  const std::vector<size_t> wanted = tasks_of(orders_.geometry);
  std::vector<uint8_t> is_ordered(plan_.tasks().size());
  plan_.send_geometry(0, wanted, std::bind_front(&BakeRound::take, &round), [&](size_t task) {
    is_ordered[task] = 1;
    round.order(task);
  });
  for (const size_t task : wanted) {
    if (is_ordered[task] == 0) round.order(task);
  }
}

std::optional<Delivered> RoundShare::delivered() {
  Delivered all;
  for (uint32_t share = 0; share < readers_.count(); ++share) {
    const Bytes list = own_lists_.contains(share) ? own_lists_.at(share)
                                                  : readers_.look_up({{key_of_list(share)}})[0];
    if (list.empty()) return std::nullopt;
    Delivered one = Delivered::decode(list);
    all.failed_workers.merge(one.failed_workers);
    for (const auto& [task, ids] : one.chunks)
      std::ranges::copy(ids, std::back_inserter(all.chunks[task]));
  }
  return all;
}

bool RoundShare::bake_images() {
  return readers_.do_own_shares(hash_of(orders_.round, kImages),
                                std::bind_front(&RoundShare::bake_images_of, this));
}

// Asking every worker for an image's receipt would cost more than sending it. So each image that is
// sent leaves a mark in the cache, and a file that was only touched or copied is held back by that.
// If the mark proves stale, the driver finds no receipt, and wants the image again by its key.
void RoundShare::bake_images_of(uint32_t share) {
  if (orders_.images.empty()) return;
  SummaryCache& marks = readers_.cache_of_all_builds();
  const auto mark_of = [&](size_t task) { return plan_.tasks()[task].key(); };
  const auto is_needed = [&](size_t task) {
    return !orders_.unread.contains(task) || marks.look_up({{mark_of(task)}})[0].empty();
  };
  BakeRound round(context_, draw_number(), orders_.images);
  const auto sent = [&](size_t task) {
    round.order(task);
    marks.store({{{mark_of(task), Bytes{1}}}});
  };
  round.run([&] {
    plan_.send_images(share, tasks_of(orders_.images), is_needed,
                      std::bind_front(&BakeRound::take, &round), sent);
  });
}

}  // namespace ferry
