#include "import/input_stream.h"

#include <fcntl.h>
#include <unistd.h>
#include <zlib.h>

#include <cerrno>
#include <cstring>

#include "base/error.h"

namespace ferry {
namespace {

constexpr size_t kWindowSize = 4 * InputStream::kMaxPeek;

}  // namespace

InputStream::InputStream(const std::filesystem::path& path, Stamp stamp)
    : name_(path.string()),
      stamp_(stamp ? stamp : Stamp::of_file(path)),
      file_(nullptr, gzclose),
      window_(new char[kWindowSize]) {
  std::error_code error;
  if (!std::filesystem::is_regular_file(path, error)) {
    throw BadInput("{}: cannot open: {}", name_, error ? error.message() : "it is not a file");
  }
  opened_ = File::open(path);
  const int descriptor = ::fcntl(opened_->descriptor(), F_DUPFD_CLOEXEC, 0);
  if (descriptor < 0)
    throw Failure("{}: cannot open: {}", name_, std::generic_category().message(errno));
  file_.reset(gzdopen(descriptor, "rb"));
  if (!file_) {
    ::close(descriptor);
    throw std::bad_alloc();
  }
}

void InputStream::refill() {
  if (exhausted_) return;
  std::memmove(window_.get(), window_.get() + begin_, end_ - begin_);
  window_offset_ += begin_;
  end_ -= begin_;
  begin_ = 0;

  const int count = gzread(file_.get(), window_.get() + end_, kWindowSize - end_);
  int status = Z_OK;
  gzerror(file_.get(), &status);
  if (status == Z_ERRNO) {
    throw Failure("{}: cannot read: {}", name_, std::generic_category().message(errno));
  }
  stamp_.require_unchanged(*opened_);
  if (count < 0 || status != Z_OK) {
    throw BadInput("{}: byte {}: the compressed data is {}", name_, gzoffset(file_.get()),
                   status == Z_BUF_ERROR ? "cut short" : "damaged");
  }
  end_ += count;
  exhausted_ = end_ < kWindowSize;
}

std::string printable(std::string_view text) {
  constexpr size_t kLongest = 60;
  std::string result(text.substr(0, kLongest));
  for (char& c : result) {
    if (c < ' ' || c > '~') c = '?';
  }
  return text.size() > kLongest ? result + "..." : result;
}

}  // namespace ferry
