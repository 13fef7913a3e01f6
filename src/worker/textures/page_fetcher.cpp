#include "worker/textures/page_fetcher.h"

#include <algorithm>
#include <set>

#include "base/system/activity.h"

namespace ferry {
namespace {

// This many pages in flight keep disks and links busy during a batched round trip.
constexpr size_t kPagesOutPerThread = 2048;
// A silent call is first repeated well before the time after which a home retries.
constexpr Duration kTimeout = 2s;
// A call that has been silent for this long is reported as trouble.
constexpr Duration kLongWait = 30s;
// A page is given up once it has failed this many times, over at least kTimeout.
constexpr int kMaxFailures = 4;
constexpr Duration kPauseAfterAFailure = 100ms;

PageName page_of(const LoadedJob& job, const TexelRead& read) {
  const Asset& texture = job.frame->scene->assets()[read.asset].asset;
  return {texture.blob, read.quad.page.offset, read.quad.page.bytes, texture.fingerprint};
}

}  // namespace

PageFetcher::PageFetcher(const WorkerContext& context, JobStats& stats, const JobLoader& loader,
                         PageCache& cache, Handlers handlers)
    : context_(context),
      stats_(stats),
      loader_(loader),
      cache_(cache),
      handlers_(std::move(handlers)) {}

void PageFetcher::park(std::vector<ParkedHit> hits) {
  const ScopedActivity doing(Activity::kPaging);
  for (ParkedHit& hit : hits) {
    memory_ += hit.memory();
    ++hits_;
    place(std::move(hit));
  }
  ask_more();
}

void PageFetcher::release(const ParkedHit& hit) {
  FERRY_ASSERT(hits_ > 0 && hit.memory() <= memory_);
  memory_ -= hit.memory();
  --hits_;
}

// Requests all the pages that the hit lacks, and queues the hit on one of them.
void PageFetcher::place(ParkedHit hit) {
  const LoadedJob* job = loader_.ready(hit.ticket.job);
  if (job == nullptr) return release(hit);
  Wanted* awaited = nullptr;
  for (TexelRead& read : hit.reads) {
    if (read.texels) continue;
    const PageName page = page_of(*job, read);
    if (Texels texels; job->scene->pages.read(page.texture, read.quad, texels)) {
      read.texels = texels;
      continue;
    }
    const auto [entry, is_new] = wanted_.try_emplace(page);
    if (is_new) unasked_.push_back(entry->first);
    awaited = &entry->second;
    awaited->job = hit.ticket.job;
    awaited->asset = read.asset;
  }
  if (awaited == nullptr) return ready_.push_back(std::move(hit));
  awaited->hits.push_back(std::move(hit));
}

std::shared_ptr<PageFetcher::Ready> PageFetcher::take_ready(size_t most) {
  const ScopedActivity doing(Activity::kPaging);
  std::vector<ParkedHit> hits;
  for (; !ready_.empty() && hits.size() < most; ready_.pop_front()) {
    const uint32_t job = ready_.front().ticket.job;
    if (!hits.empty() && job != hits.front().ticket.job) break;
    release(ready_.front());
    if (loader_.ready(job) != nullptr) hits.push_back(std::move(ready_.front()));
  }
  if (hits.empty()) return nullptr;

  std::ranges::stable_sort(hits, {}, &ParkedHit::ticket);
  const auto ready = std::make_shared<Ready>();
  for (const ParkedHit& hit : hits) {
    ready->hits.add(hit.ticket, hit.path, hit.hit, hit.instance ? &*hit.instance : nullptr);
    for (const TexelRead& read : hit.reads) ready->texels.add(read);
  }
  return ready;
}

void PageFetcher::describe(uint32_t job, pb::JobReport& report) const {
  const auto oldest = std::ranges::find(asked_, job, &Asked::job);
  if (oldest == asked_.end()) return;
  if (context_.runtime.now() - oldest->at >= context_.cluster.stretched(kLongWait))
    report.set_trouble(fmt::format("its rays wait for texture pages from {}", oldest->address));
}

void PageFetcher::ask_more() {
  const size_t most_out = kPagesOutPerThread * context_.options.threads;
  do {
    for (const PageName& name : std::exchange(unasked_, {})) {
      const Wanted& wanted = wanted_.at(name);
      const WorkerNumber source = source_of(wanted);
      if (context_.cluster.address_of(source) != nullptr) {
        queues_.add({source, wanted.mode}, name);
      } else if (wanted.mode == pb::ReadPages::IF_CACHED) {
        fail(name);
      } else {
        give_up(name);
      }
    }
    while (queues_.pages_in_calls() < most_out) {
      const std::optional<PageQueues::Call> next =
          queues_.start(context_.cluster.live_workers.size());
      if (!next) break;
      call(*next);
    }
  } while (!unasked_.empty());
}

WorkerNumber PageFetcher::source_of(const Wanted& wanted) const {
  if (wanted.mode == pb::ReadPages::IF_CACHED) return wanted.referral;
  const LoadedJob* job = loader_.ready(wanted.job);
  return job == nullptr ? kNoWorker
                        : (*job->servers)[job->frame->scene->assets()[wanted.asset].home];
}

bool PageFetcher::has_moved(const PageQueues::Call& call) const {
  return std::ranges::any_of(call.pages, [&](const PageName& name) {
    return source_of(wanted_.at(name)) != call.source.first;
  });
}

// The pages will be asked for afresh, and have not failed.
void PageFetcher::take_back(const PageQueues::Call& call) {
  unasked_.insert(unasked_.end(), call.pages.begin(), call.pages.end());
  queues_.finish(call);
}

void PageFetcher::call(const PageQueues::Call& call) {
  const auto [source, mode] = call.source;
  const Address* address = context_.cluster.address_of(source);
  if (address == nullptr || has_moved(call)) return take_back(call);
  pb::Request request;
  request.mutable_read_pages()->set_names(std::string(text_of(bytes_of(call.pages))));
  request.mutable_read_pages()->set_asker(context_.cluster.number);
  request.mutable_read_pages()->set_mode(mode);
  const auto asked = asked_.insert(
      asked_.end(), {call, *address, wanted_.at(call.pages.front()).job, context_.runtime.now()});
  const Duration timeout = context_.cluster.stretched(kTimeout);
  // Only a referred peer is given up for its silence, since there is still the server to ask.
  const auto is_still_wanted = [this, asked, timeout] {
    return !has_moved(asked->call) && (asked->call.source.second != pb::ReadPages::IF_CACHED ||
                                       context_.runtime.now() - asked->at < timeout);
  };
  context_.endpoint.call_in_batch(*address, std::move(request), timeout, is_still_wanted,
                                  [this, asked](const pb::Response& response) {
                                    const Asked answered = std::move(*asked);
                                    asked_.erase(asked);
                                    hear(answered, response);
                                  });
}

void PageFetcher::hear(const Asked& asked, const pb::Response& response) {
  const PageQueues::Call& call = asked.call;
  if (call.source.first != context_.cluster.number && loader_.is_planned(asked.job))
    stats_.counters(asked.job).texture_bytes += response.data().size();
  // A source that has gone is not asked again, so its pages need no pause.
  if (response.error().empty() || context_.cluster.address_of(call.source.first) == nullptr)
    return finish(call, response);
  context_.runtime.after(kPauseAfterAFailure, [this, call, response] { finish(call, response); });
}

void PageFetcher::finish(const PageQueues::Call& call, const pb::Response& response) {
  const ScopedActivity doing(Activity::kPaging);
  if (!response.error().empty() && has_moved(call)) {
    take_back(call);
  } else {
    queues_.finish(call);
    take_reply(call.pages, response);
  }
  ask_more();
  handlers_.on_change();
}

void PageFetcher::take_reply(const std::vector<PageName>& pages, const pb::Response& response) {
  if (!response.error().empty())
    context_.runtime.warn("cannot get texture pages: {}", response.error());
  ByteView rest = bytes_of(response.data());
  auto referral = response.referrals().begin();
  for (size_t i = 0; i < pages.size(); ++i) {
    const PageName& name = pages[i];
    if (response.malformed_page() == text_of(bytes_of(std::span(&name, 1)))) condemn(name);
    if (referral != response.referrals().end() && referral->page() == i) {
      follow_referral(name, static_cast<WorkerNumber>(referral++->worker()));
      continue;
    }
    const ByteView page = rest.first(min<size_t>(name.bytes, rest.size()));
    rest = rest.subspan(page.size());
    if (page.size() == name.bytes && is_intact_page(page, name.fingerprint, name.offset)) {
      accept(name, page);
    } else {
      fail(name);
    }
  }
}

void PageFetcher::condemn(const PageName& name) {
  if (const LoadedJob* job = loader_.ready(wanted_.at(name).job)) {
    handlers_.on_malformed(job->id, fmt::format("the texture {} is malformed; bake the scene again",
                                                name.texture.hex()));
  }
}

// A page follows one referral at most.
void PageFetcher::follow_referral(const PageName& name, WorkerNumber peer) {
  Wanted& wanted = wanted_.at(name);
  if (wanted.mode != pb::ReadPages::MAY_REFER) return fail(name);
  wanted.mode = pb::ReadPages::IF_CACHED;
  wanted.referral = peer;
  unasked_.push_front(name);
}

void PageFetcher::accept(const PageName& name, ByteView page) {
  cache_.insert(name.texture, name.offset, page);
  Wanted wanted = std::move(wanted_.extract(name).mapped());
  for (ParkedHit& hit : wanted.hits) {
    const LoadedJob* job = loader_.ready(hit.ticket.job);
    for (TexelRead& read : hit.reads) {
      if (job == nullptr) break;
      if (name == page_of(*job, read)) read.texels = read.quad.read(page);
    }
    place(std::move(hit));
  }
}

void PageFetcher::fail(const PageName& name) {
  Wanted& wanted = wanted_.at(name);
  const Instant now = context_.runtime.now();
  // A miss at a referred peer is not a failure, since that peer may have evicted the page.
  if (wanted.mode != pb::ReadPages::IF_CACHED && wanted.failures++ == 0) wanted.first_failure = now;
  wanted.mode = pb::ReadPages::MUST_SERVE;
  if (wanted.failures >= kMaxFailures &&
      now - wanted.first_failure >= context_.cluster.stretched(kTimeout))
    return give_up(name);
  unasked_.push_back(name);
}

void PageFetcher::give_up(const PageName& name) {
  const Wanted& wanted = wanted_.at(name);
  std::set<Ticket> lost;
  for (const ParkedHit& hit : wanted.hits) {
    release(hit);
    lost.insert(hit.ticket);
  }
  wanted_.erase(name);
  for (const Ticket& ticket : lost) handlers_.on_lost(ticket);
}

}  // namespace ferry
