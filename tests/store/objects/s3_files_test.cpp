#include "store/objects/s3_files.h"

#include <gmock/gmock.h>
#include <httplib.h>

#include "base/error.h"

namespace ferry::testing {
namespace {

class S3FilesInParts : public ::testing::Test {
 protected:
  void SetUp() override {
    file_.append(bytes_of(std::string_view("0123456789")));
    const auto note = [this](const httplib::Request& request, httplib::Response& response) {
      const std::lock_guard lock(mutex_);
      seen_.push_back(fmt::format("{} {} {} {}", request.method, request.target,
                                  request.get_header_value("If-Match"), request.body));
      response.set_header("ETag", request.body.substr(0, 1));
      if (request.has_param("uploads")) {
        response.body =
            "<InitiateMultipartUploadResult><UploadId>u/1</UploadId></"
            "InitiateMultipartUploadResult>";
      } else if (request.method == "POST") {
        std::tie(response.status, response.body) = end_;
      }
    };
    server_.Post(".*", note).Put(".*", note).Delete(".*", note).set_keep_alive_max_count(1);
    url_ = fmt::format("http://127.0.0.1:{}", server_.bind_to_any_port("127.0.0.1"));
    thread_ = std::thread([this] { server_.listen_after_bind(); });
    while (!server_.is_running()) std::this_thread::yield();
  }
  void TearDown() override {
    server_.stop();
    thread_.join();
  }
  std::optional<std::string> replace(int status, const std::string& answer) {
    end_ = {status, answer};
    const S3Files files("s3://b",
                        std::make_unique<S3Objects>(s3::Account{url_, "r", "K", "s"}, "b", ""));
    return files.replace("f", S3Files::Found{.tag = "old"}, {file_, "label", 4});
  }

  const TemporaryDraft folder_;
  File file_ = File::create(folder_.path() / "file");
  httplib::Server server_;
  std::string url_;
  std::thread thread_;
  std::mutex mutex_;
  std::vector<std::string> seen_;
  std::pair<int, std::string> end_;
};

TEST_F(S3FilesInParts, OnlyTheLastRequestHasTheCondition) {
  EXPECT_EQ(
      replace(200,
              "<CompleteMultipartUploadResult><ETag>new</ETag></CompleteMultipartUploadResult>"),
      "new");
  using ::testing::AllOf, ::testing::HasSubstr, ::testing::StartsWith;
  EXPECT_THAT(seen_, ::testing::ElementsAre(
                         "POST /b/f?uploads=  ", "PUT /b/f?partNumber=1&uploadId=u%2F1  0123",
                         "PUT /b/f?partNumber=2&uploadId=u%2F1  4567",
                         "PUT /b/f?partNumber=3&uploadId=u%2F1  89",
                         AllOf(StartsWith("POST /b/f?uploadId=u%2F1 old "),
                               HasSubstr("<PartNumber>3</PartNumber><ETag>8</ETag>"))));
}

TEST_F(S3FilesInParts, ThePartsAreDroppedIfTheyAreNotJoined) {
  EXPECT_EQ(replace(412, ""), std::nullopt);
  EXPECT_EQ(seen_.back(), "DELETE /b/f?uploadId=u%2F1  ");
  seen_.clear();
  EXPECT_THROW(replace(200, "<Error><Code>InternalError</Code></Error>"), Failure);
  EXPECT_EQ(seen_.back(), "DELETE /b/f?uploadId=u%2F1  ");
}

}  // namespace
}  // namespace ferry::testing
