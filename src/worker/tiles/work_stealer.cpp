#include "worker/tiles/work_stealer.h"

#include "protocol/view.h"
#include "store/byte_stream.h"

namespace ferry {
namespace {

constexpr uint64_t kPathsPerThread = 2048;
constexpr size_t kMaxPiecesInHand = 256;
constexpr size_t kFormerPiecesPerThread = 4096;
// If a victim has not answered after this long, the next one is asked too.
constexpr Duration kAnswerPatience = 100ms;
// A victim that refused is asked again after kLongestRest, or as soon as this worker reaches a
// later pass. A worker that has run out of the job's work backs off exponentially from
// kShortestRest, unless the victim has run out too.
constexpr Duration kShortestRest = 25ms;
constexpr Duration kLongestRest = 800ms;

// A keeper counts as behind a thief if it has this many times as much of its patch left. A keeper
// that is new to the thief must be further behind, since its tiles need other replicas.
constexpr float kBehindIfFamiliar = 1.03F;
constexpr float kBehindIfNew = 1.3F;
// Nor has the thief the kept hits of a piece that it did not trace under the last lights.
constexpr float kBehindIfRelit = 1.15F;

}  // namespace

WorkStealer::WorkStealer(const WorkerContext& context, const JobLoader& loader,
                         const TileScheduler& scheduler, std::function<void()> wake)
    : context_(context),
      loader_(loader),
      scheduler_(scheduler),
      wake_(std::move(wake)),
      former_(kFormerPiecesPerThread * context.options.threads) {}

void WorkStealer::apply(const pb::JobPlan& plan) {
  suggested_[plan.job()].assign(plan.victims().begin(), plan.victims().end());
}

void WorkStealer::review() {
  std::erase_if(suggested_,
                [&](const auto& entry) { return !loader_.is_planned(job_number(entry.first)); });
  std::erase_if(pasts_, [&](const auto& entry) { return !suggested_.contains(entry.first); });
  std::erase_if(refusals_,
                [&](const auto& entry) { return !suggested_.contains(entry.first.first); });
  std::erase_if(in_hand_, [&](const Piece& piece) { return !is_wanted(piece); });
}

void WorkStealer::look_for_work(std::span<const WorkRank> wishes, uint64_t window) {
  const Instant now = context_.runtime.now();
  if (!in_hand_.empty() || wishes.empty()) return;
  if (!being_asked_.empty() && now < asked_at_ + kAnswerPatience)
    return alarm_.ring_by(asked_at_ + kAnswerPatience);

  for (const auto [job, own_pass] : wishes) {
    note_pass(job, own_pass);
    // The leader suggests nobody to a worker that is slow or leaving.
    if (own_pass == 0 || suggested_[job].empty()) continue;
    const auto paths = static_cast<uint32_t>(
        min(divide_up<uint64_t>(window, loader_.ready_by_id(job)->frame->credit.from_camera()),
            kPathsPerThread * context_.options.threads));
    if (const std::optional<WorkerNumber> worker = choose_victim(job, own_pass))
      return ask({job, *worker}, own_pass, paths);
  }
}

// Passes are numbered back from a frame's last, so what is remembered is their samples.
void WorkStealer::note_pass(JobId job, uint32_t own_pass) {
  const LoadedJob& loaded = *loader_.ready_by_id(job);
  const uint32_t samples = loaded.frame->shot.samples;
  uint32_t& begun = past_of(job).begun_samples;
  while (pass_of(begun, samples) < own_pass) begun = unit_end(begun, samples);
  FormerPieces::View& view = former_.of(loaded.view);
  view.samples = max(view.samples, begun);
}

// Moves the next claims on that keeper into the request, unless they are of a later pass.
void WorkStealer::add_claims(const Victim& victim, pb::Steal& steal) {
  const Shot& shot = loader_.ready_by_id(victim.first)->frame->shot;
  std::deque<Piece>& claims = past_of(victim.first).claims[victim.second];
  for (uint32_t paths = 0;
       !claims.empty() && paths < steal.paths() &&
       pass_of(claims.front().first_sample, shot.samples) <= steal.before_pass();
       claims.pop_front()) {
    claims.front().write(*steal.add_claims());
    paths += claims.front().paths(shot);
  }
}

// Returns the first victim that may be asked now. A worker with no work of its own asks so often
// that it might never reach the end of its list, so it prefers the victims that have refused least.
std::optional<WorkerNumber> WorkStealer::choose_victim(JobId job, uint32_t own_pass) {
  std::vector<WorkerNumber> workers;
  const uint32_t samples = loader_.ready_by_id(job)->frame->shot.samples;
  for (const auto& [keeper, claims] : past_of(job).claims) {
    if (!claims.empty() && pass_of(claims.front().first_sample, samples) <= own_pass)
      workers.push_back(keeper);
  }
  std::ranges::copy(familiar_.of(past_of(job).view), std::back_inserter(workers));
  workers.insert(workers.end(), suggested_[job].begin(), suggested_[job].end());
  if (own_pass == kNoPass) add_neighbours_on_the_grid(workers);
  std::optional<WorkerNumber> best;
  uint32_t fewest_refusals = 0;
  for (const WorkerNumber worker : workers) {
    const Victim victim{job, worker};
    if (being_asked_.contains(victim) || context_.cluster.address_of(worker) == nullptr) continue;
    const auto found = refusals_.find(victim);
    if (found == refusals_.end() || found->second.own_pass < own_pass) return worker;
    const Refusal& refusal = found->second;
    if (context_.runtime.now() < refusal.ask_again_at) {
      if (own_pass == kNoPass) alarm_.ring_by(refusal.ask_again_at);
    } else if (own_pass != kNoPass) {
      return worker;
    } else if (!best || refusal.times < fewest_refusals) {
      best = worker;
      fewest_refusals = refusal.times;
    }
  }
  return best;
}

// The leader's suggestions come late, and are few. These workers have links to this one already,
// and their patches are all over the image. No two thieves list them in the same order.
void WorkStealer::add_neighbours_on_the_grid(std::vector<WorkerNumber>& workers) const {
  const ClusterView& cluster = context_.cluster;
  const uint32_t columns = context_.options.grid_columns;
  const uint32_t rows = cluster.live_workers.rbegin()->first / columns + 1;
  const uint32_t row = cluster.number / columns;
  const uint32_t column = cluster.number % columns;
  for (uint32_t step = 1; step < max(rows, columns); ++step) {
    if (step < rows)
      workers.push_back(static_cast<WorkerNumber>((row + step) % rows * columns + column));
    if (step < columns)
      workers.push_back(static_cast<WorkerNumber>(row * columns + (column + step) % columns));
  }
}

void WorkStealer::ask(const Victim& victim, uint32_t own_pass, uint32_t paths) {
  const Past& past = past_of(victim.first);
  pb::Request request;
  pb::Steal& steal = *request.mutable_steal();
  steal.set_job(victim.first);
  steal.set_thief(context_.cluster.number);
  steal.set_before_pass(own_pass);
  steal.set_threads(context_.options.threads);
  steal.set_paths(paths);
  add_claims(victim, steal);
  const uint32_t samples = loader_.ready_by_id(victim.first)->frame->shot.samples;
  const bool is_relit = own_pass < pass_of(past.known_samples, samples);
  float behind = is_relit ? kBehindIfRelit : kBehindIfFamiliar;
  if (steal.claims().empty() && !familiar_.contains(past.view, victim.second))
    behind = kBehindIfNew;
  steal.set_share_left(scheduler_.share_left(victim.first) * behind);
  if (Refusal& refusal = refusals_[victim]; refusal.own_pass < own_pass || refusal.times == 0)
    refusal = {own_pass};
  being_asked_.insert(victim);
  asked_at_ = context_.runtime.now();
  const auto on_reply = [this, victim, steal](const pb::Response& response) {
    hear(victim, steal, response);
  };
  context_.endpoint.call(*context_.cluster.address_of(victim.second), std::move(request),
                         kSlowCallTimeout, on_reply);
}

void WorkStealer::hear(const Victim& victim, const pb::Steal& steal, const pb::Response& response) {
  being_asked_.erase(victim);
  const LoadedJob* job = loader_.ready_by_id(victim.first);
  if (job == nullptr) return wake_();
  for (const pb::Piece& stolen : response.pieces()) {
    const Piece piece = Piece::from(stolen, victim.second);
    if (piece.job == job->id && piece.is_part_of(job->frame->shot) &&
        in_hand_.size() < kMaxPiecesInHand) {
      in_hand_.push_back(piece);
      if (piece.first_sample >= past_of(job->id).known_samples) former_.add(job->view, piece);
    }
  }
  if (response.tiles_left() > 0) {
    for (int i = steal.claims_size(); i-- > 0;)
      past_of(job->id).claims[victim.second].push_front(
          Piece::from(steal.claims(i), victim.second));
  }
  const bool were_taken = !steal.claims().empty() && response.tiles_left() == 0;
  if (response.pieces().empty() && !were_taken) {
    Refusal& refusal = refusals_[victim];
    const Duration doubled = kShortestRest * (1 << min(refusal.times++, 8U));
    const bool may_soon_give = refusal.own_pass == kNoPass && !response.has_nothing_to_give();
    refusal.ask_again_at =
        context_.runtime.now() + (may_soon_give ? std::min(doubled, kLongestRest) : kLongestRest);
  } else if (!response.pieces().empty()) {
    refusals_.erase(victim);
    familiar_.note(past_of(victim.first).view, victim.second);
  }
  wake_();
}

// The job must be ready.
WorkStealer::Past& WorkStealer::past_of(JobId job) {
  const auto [entry, is_new] = pasts_.try_emplace(job);
  Past& past = entry->second;
  if (!is_new) return past;
  const LoadedJob& loaded = *loader_.ready_by_id(job);
  past.view = loaded.frame->scene->id().hex() + view_of(loaded.frame->shot);
  const FormerPieces::View& former = former_.of(loaded.view);
  past.known_samples = former.samples;
  for (Piece piece : former.pieces) {
    piece.job = job;
    if (piece.is_part_of(loaded.frame->shot)) past.claims[piece.keeper].push_back(piece);
  }
  const auto pass = [&](const Piece& piece) {
    return pass_of(piece.first_sample, loaded.frame->shot.samples);
  };
  for (auto& [keeper, claims] : past.claims) std::ranges::stable_sort(claims, {}, pass);
  return past;
}

std::optional<Piece> WorkStealer::take() {
  if (in_hand_.empty()) return std::nullopt;
  const Piece piece = in_hand_.front();
  in_hand_.pop_front();
  return piece;
}

bool WorkStealer::is_wanted(const Piece& piece) const {
  return loader_.ready_by_id(piece.job) != nullptr &&
         context_.cluster.address_of(piece.keeper) != nullptr;
}

void WorkStealer::give_back(const Piece& piece, const TileSums& sums) {
  if (!is_wanted(piece)) return;
  Bytes encoded;
  put_tile(encoded, sums);
  pb::Envelope envelope;
  piece.write(*envelope.mutable_traced_piece()->mutable_piece());
  envelope.mutable_traced_piece()->set_sums(encoded.data(), encoded.size());
  context_.endpoint.notify(*context_.cluster.address_of(piece.keeper), std::move(envelope));
}

}  // namespace ferry
