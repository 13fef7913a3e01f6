#include "worker/textures/page_fetcher.h"

#include <algorithm>
#include <set>

#include "base/system/activity.h"

namespace ferry {
namespace {

// Enough to keep disks and links busy through a round trip in batches.
constexpr size_t kPagesOutPerThread = 2048;
// Each failure doubles it. The first is well under the silence after which a home gives up.
constexpr Duration kFirstTimeout = 2s;
constexpr int kMaxFailures = 4;

PageName page_of(const LoadedJob& job, const TexelRead& read) {
  return {job.frame->scene->assets()[read.asset].asset.blob, read.quad.page.offset,
          read.quad.page.bytes};
}

}  // namespace

PageFetcher::PageFetcher(WorkerContext& context, JobLoader& loader, Handlers handlers)
    : context_(context), loader_(loader), handlers_(std::move(handlers)) {}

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
  memory_ -= hit.memory();
  --hits_;
}

// All the pages that a hit lacks are wanted at once, and it waits with one of them.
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
  awaited != nullptr ? awaited->hits.push_back(std::move(hit)) : ready_.push_back(std::move(hit));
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

void PageFetcher::ask_more() {
  std::map<std::pair<WorkerNumber, pb::ReadPages::Mode>, std::vector<PageName>> calls;
  const size_t most_out = kPagesOutPerThread * context_.options.threads;
  while (!unasked_.empty() && wanted_.size() - unasked_.size() < most_out) {
    const PageName name = unasked_.front();
    unasked_.pop_front();
    const Wanted& wanted = wanted_.at(name);
    const WorkerNumber source = source_of(wanted);
    if (context_.cluster.address_of(source) == nullptr) {
      fail(name);
      continue;
    }
    std::vector<PageName>& pages = calls[{source, wanted.mode}];
    pages.push_back(name);
    if (pages.size() == kMaxPagesInACall)
      call(source, calls.extract({source, wanted.mode}).mapped());
  }
  for (const auto& [key, pages] : calls) call(key.first, pages);
}

WorkerNumber PageFetcher::source_of(const Wanted& wanted) const {
  if (wanted.mode == pb::ReadPages::IF_CACHED) return wanted.referral;
  const LoadedJob* job = loader_.ready(wanted.job);
  return job == nullptr ? kNoWorker
                        : (*job->servers)[job->frame->scene->assets()[wanted.asset].home];
}

void PageFetcher::call(WorkerNumber source, const std::vector<PageName>& pages) {
  const Wanted& first = wanted_.at(pages.front());
  pb::Request request;
  request.mutable_read_pages()->set_names(std::string(text_of(bytes_of(pages))));
  request.mutable_read_pages()->set_asker(context_.cluster.number);
  request.mutable_read_pages()->set_mode(first.mode);
  const auto on_reply = [this, source, pages, job = first.job](const pb::Response& response) {
    const ScopedActivity doing(Activity::kPaging);
    if (source != context_.cluster.number && loader_.is_planned(job))
      context_.job_counters[job].texture_bytes += response.data().size();
    take_reply(pages, response);
    ask_more();
    handlers_.on_change();
  };
  context_.endpoint.call_in_batch(*context_.cluster.address_of(source), std::move(request),
                                  context_.cluster.stretched(kFirstTimeout) * (1 << first.failures),
                                  on_reply);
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
    page.size() == name.bytes&& is_intact_page(page, name.offset) ? accept(name, page) : fail(name);
  }
}

void PageFetcher::condemn(const PageName& name) {
  if (const LoadedJob* job = loader_.ready(wanted_.at(name).job)) {
    handlers_.on_malformed(job->id, fmt::format("the texture {} is malformed; bake the scene again",
                                                name.texture.hex()));
  }
}

// Only one is followed for a page.
void PageFetcher::follow_referral(const PageName& name, WorkerNumber peer) {
  Wanted& wanted = wanted_.at(name);
  if (wanted.mode != pb::ReadPages::MAY_REFER) return fail(name);
  wanted.mode = pb::ReadPages::IF_CACHED;
  wanted.referral = peer;
  unasked_.push_front(name);
}

void PageFetcher::accept(const PageName& name, ByteView page) {
  loader_.pages().insert(name.texture, name.offset, page);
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
  if (std::exchange(wanted.mode, pb::ReadPages::MUST_SERVE) != pb::ReadPages::IF_CACHED)
    ++wanted.failures;
  if (wanted.failures < kMaxFailures) return unasked_.push_back(name);
  std::set<Ticket> lost;
  for (const ParkedHit& hit : wanted.hits) {
    release(hit);
    lost.insert(hit.ticket);
  }
  wanted_.erase(name);
  for (const Ticket& ticket : lost) handlers_.on_lost(ticket);
}

}  // namespace ferry
