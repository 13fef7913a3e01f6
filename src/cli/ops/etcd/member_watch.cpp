#include "cli/ops/etcd/member_watch.h"

#include "cli/ops/etcd/member.h"

namespace ferry {
namespace {

constexpr std::chrono::seconds kGap{2};

}  // namespace

MemberWatch::MemberWatch(const std::vector<std::string>& urls, const std::optional<Tls>& tls) {
  for (const std::string& url : urls) {
    Watched& watched = members_.emplace_back();
    watched.url = url;
    watched.thread =
        std::jthread([&watched, member = EtcdMember::at(url, tls)](const std::stop_token& stop) {
          // The first check waits, because the whole farm may be starting.
          while (!stop.stop_requested()) {
            std::this_thread::sleep_for(kGap);
            watched.up = member.read_revision().has_value();
          }
        });
  }
}

google::protobuf::RepeatedPtrField<pb::EtcdMemberInfo> MemberWatch::report() const {
  google::protobuf::RepeatedPtrField<pb::EtcdMemberInfo> members;
  for (const Watched& watched : members_) {
    pb::EtcdMemberInfo& member = *members.Add();
    member.set_url(watched.url);
    member.set_up(watched.up);
  }
  return members;
}

}  // namespace ferry
