#include "worker/reuse/path_memo.h"

#include "protocol/wire/ray_record.h"

namespace ferry {
namespace {

// After the table has refused it a chunk, a tracer keeps only hits for so long.
constexpr uint32_t kWavesOfRest = 64;
constexpr size_t kBytesAhead = 1024;  // Of the next step, that are prefetched.

}  // namespace

std::span<const PathMemo::Answer> PathMemo::recall(std::span<const PathRay> rays) {
  answers_.clear();
  if (table_ == nullptr || !table_->is_shared_by(job_)) return {};
  CastTable::Access table(*table_, job_);
  for (uint32_t i = 0; i < rays.size(); ++i) {
    // A WalkMemo keeps the steps of walks.
    if (rays[i].role != PathRay::Role::kWalk && table_->covers(rays[i].key.sample))
      answers_.push_back({i, CastName::of(rays[i])});
  }
  for (const Answer& answer : answers_) table.prefetch(answer.name);
  constexpr uint32_t kUnknown = ~0U;
  on_trails_.clear();
  for (Answer& answer : answers_) {
    if (!table.recall(answer.name, answer.hit, carried_)) {
      answer.ray = kUnknown;
    } else if (const std::optional<TrailStart> start = TrailStart::of(answer.hit)) {
      answer.trail = find(*start);
      if (answer.trail) {
        on_trails_.push_back(&answer - answers_.data());
      } else {
        answer.ray = kUnknown;
      }
    }
  }
  const auto on_trail = [&](size_t i) -> Answer& { return answers_[on_trails_[i]]; };
  find_stopped(
      on_trails_.size(),
      [&](size_t i) { return std::pair(&rays[on_trail(i).ray], on_trail(i).trail); },
      [&](size_t i) { on_trail(i).ray = kUnknown; });
  std::erase_if(answers_, [&](const Answer& answer) { return answer.ray == kUnknown; });
  return answers_;
}

uint64_t PathMemo::terms() {
  if (!terms_) terms_ = terms_of_trails(frame_);
  return *terms_;
}

TrailStep PathMemo::find(TrailStart start) {
  auto held = std::ranges::find(held_, start.chunk, &TrailChunk::number);
  if (held == held_.end()) {
    std::shared_ptr<TrailChunk> chunk = table_->find_chunk(start.chunk);
    if (!chunk || chunk->terms != terms()) return {};
    held = held_.insert(held_.begin(), std::move(chunk));
  }
  const TrailStep step((*held)->at(start.offset));
  step.prefetch();
  return step;
}

KeptSurfaces* PathMemo::surfaces_to_keep() {
  resting_waves_ -= min(resting_waves_, 1U);
  is_writing_ = table_ != nullptr && table_->keeps_trails() && resting_waves_ == 0;
  return is_writing_ ? &surfaces_ : nullptr;
}

TrailStep PathMemo::keep(const Landing& landing, const Hit& hit, const Lineage& lineage) {
  if (landing.path->role == PathRay::Role::kWalk) return {};
  if (lineage.from && hit.kind == Hit::Kind::kNothing) {
    lineage.from.lead_out_of_the_scene();
    return {};
  }
  const TrailStep step = is_writing_ ? write(landing, lineage.from) : TrailStep();
  if (!step) keep(*landing.path, hit, lineage);
  return step;
}

void PathMemo::keep(const PathRay& path, const Hit& hit, const Lineage& lineage) {
  if (table_ == nullptr || lineage.is_recalled || path.role == PathRay::Role::kWalk) return;
  // Any other kind is what shading made of a hit that was then parked.
  if ((hit.is_primitive() || hit.kind == Hit::Kind::kNothing) && table_->covers(path.key.sample))
    hits_.emplace_back(CastName::of(path), hit);
}

// A trail lies in one chunk, so those that are under way begin again in a new one.
TrailStep PathMemo::write(const Landing& landing, TrailStep from) {
  const ByteView surface = surfaces_.of(landing);
  if (surface.empty()) return {};
  ray_.clear();
  if (landing.scatter.next) RayRecord::write_path(ray_, *landing.scatter.next);
  const size_t bytes = TrailStep::bytes_for(surface, ray_);
  if (!make_room(bytes)) {
    is_writing_ = false;
    resting_waves_ = kWavesOfRest;
    return {};
  }
  const TrailStep step(filling_->at(filled_), landing.hit.distance, surface, ray_);
  if (filling_->has(from)) {
    from.lead_to(step);
  } else {
    const TrailStart start{filling_->number, static_cast<uint32_t>(filled_)};
    starts_.emplace_back(CastName::of(*landing.path), start.as_hit());
  }
  filled_ += bytes;
  TrailStep(filling_->at(min(filled_ + kBytesAhead, filling_->bytes - kBytesAhead))).prefetch();
  return step;
}

// Chunks grow, since most tracers of a relight write little.
bool PathMemo::make_room(size_t bytes) {
  if (filling_ == nullptr) {
    if (std::shared_ptr<TrailChunk> own = own_.lock())
      filling_ = held_.emplace_back(std::move(own)).get();
  }
  if (filling_ != nullptr && filled_ + bytes <= filling_->bytes) return true;
  const std::shared_ptr<TrailChunk> chunk = table_->add_chunk(terms(), all_bytes_);
  own_ = chunk;
  filling_ = chunk.get();
  filled_ = 0;
  if (!chunk) return false;
  all_bytes_ += chunk->bytes;
  held_.push_back(chunk);
  return true;
}

void PathMemo::save(Unsaved& answers) {
  if (answers.empty()) return;
  CastTable::Access table(*table_, job_);
  for (const auto& [name, hit] : answers)
    table.keep(name, hit, carried_.instance_of(hit, frame_.scene->map()));
  answers.clear();
}

void PathMemo::end_wave() { save(hits_); }

void PathMemo::end_turn(bool has_failed) {
  for (Unsaved* answers : {&hits_, &starts_}) {
    if (has_failed) answers->clear();
    save(*answers);
  }
  held_.clear();
  filling_ = nullptr;
}

}  // namespace ferry
