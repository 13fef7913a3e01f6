#include "simulator/remote_bake.h"

#include "protocol/wire/bake_terms.h"

namespace ferry::simulator {

RemoteBake::RemoteBake(RandomStream random, std::span<const ToyTask> tasks)
    : random_(random), tasks_(tasks) {
  if (!tasks.empty()) number_ = random_.below(1 << 30);
  restart();
}

void RemoteBake::restart() {
  has_asked_ = tasks_.empty();
  wanted_.clear();
  round_ = hash_of(number_, round_);
}

pb::ApiRequest RemoteBake::next_request() const {
  pb::ApiRequest request;
  std::vector<BlobId> ids;
  if (!has_asked_) {
    for (const ToyTask& toy : tasks_) ids.push_back(toy.task.key());
    request.mutable_find_baked()->set_bake(number_);
    request.mutable_find_baked()->set_keys(pack_ids(ids));
    return request;
  }
  const ToyTask& toy = tasks_[wanted_.back()];
  request.mutable_bake()->set_bake(number_);
  request.mutable_bake()->set_worker(worker_);
  pb::BakeWork& work = *request.mutable_bake()->mutable_work();
  work.set_round(round_);
  if (chunks_sent_ < toy.chunks.size()) {
    pb::SourceChunk& chunk = *work.add_chunks();
    chunk.set_task(wanted_.back());
    chunk.set_data(std::string(text_of(toy.chunks[chunks_sent_])));
    return request;
  }
  for (const Bytes& chunk : toy.chunks) ids.push_back(BlobId::of(chunk));
  pb::BakeOrder& order = *work.add_orders();
  order.set_task(wanted_.back());
  order.set_definition(std::string(text_of(toy.task.encoded())));
  order.set_chunks(pack_ids(ids));
  return request;
}

void RemoteBake::check(const pb::BakeOutcome& outcome) const {
  if (outcome.has_bad_input())
    throw Violation("a sound source was called bad: {}", outcome.bad_input());
  if (outcome.has_part() && outcome.part() != text_of(tasks_[outcome.task()].part))
    throw Violation("task {} of a bake gave the wrong part", outcome.task());
}

void RemoteBake::begin_task() {
  worker_ = random_.one_of(bakers_);
  chunks_sent_ = 0;
}

bool RemoteBake::hear(const pb::ApiResponse& response) {
  if (response.status() == pb::ApiResponse::UNAVAILABLE) return false;
  for (const pb::BakeOutcome& outcome : response.outcomes()) check(outcome);
  if (response.status() != pb::ApiResponse::OK || (!has_asked_ && response.bakers().empty()) ||
      std::ranges::any_of(response.outcomes(), &pb::BakeOutcome::has_failure)) {
    restart();
    return false;
  }
  if (!has_asked_) {
    has_asked_ = true;
    bakers_.clear();
    for (const pb::BakerInfo& baker : response.bakers()) bakers_.push_back(baker.worker());
    for (uint32_t task = 0; task < tasks_.size(); ++task) wanted_.push_back(task);
  } else if (chunks_sent_ < tasks_[wanted_.back()].chunks.size()) {
    ++chunks_sent_;
    return true;
  } else if (response.outcomes().empty()) {
    return false;
  }
  for (const pb::BakeOutcome& outcome : response.outcomes()) std::erase(wanted_, outcome.task());
  begin_task();
  return true;
}

}  // namespace ferry::simulator
