#include "net/link_cipher.h"

#include <openssl/evp.h>

#include <cstring>

#include "net/openssl.h"

namespace ferry {

LinkCipher::LinkCipher(const Bits256& key)
    : key_(key), context_(checked(EVP_CIPHER_CTX_new()), EVP_CIPHER_CTX_free) {
  checked(EVP_EncryptInit_ex2(context_.get(), EVP_aes_256_gcm(), key_.data(), nullptr, nullptr));
}

LinkCipher::Tag LinkCipher::seal(std::span<uint8_t> record) {
  Tag tag;
  checked(apply(Direction::kSeal, record, tag));
  return tag;
}

bool LinkCipher::open(std::span<uint8_t> record, Tag tag) {
  return apply(Direction::kOpen, record, tag);
}

bool LinkCipher::apply(Direction direction, std::span<uint8_t> record, Tag& tag) {
  const bool worn = bytes_under_key_ >= kBytesPerKey;
  if (worn) {
    key_ = hmac_sha256(key_, bytes_of("next key"));
    bytes_under_key_ = 0;
  }
  std::array<uint8_t, 12> nonce{};
  std::memcpy(nonce.data(), &records_, sizeof(records_));
  ++records_;
  bytes_under_key_ += record.size() + tag.size();

  EVP_CIPHER_CTX* context = context_.get();
  const auto pass_tag = [&](int which_way) {
    return EVP_CIPHER_CTX_ctrl(context, which_way, static_cast<int>(tag.size()), tag.data()) == 1;
  };
  int size = 0;
  return EVP_CipherInit_ex2(context, nullptr, worn ? key_.data() : nullptr, nonce.data(),
                            static_cast<int>(direction), nullptr) == 1 &&
         (direction == Direction::kSeal || pass_tag(EVP_CTRL_AEAD_SET_TAG)) &&
         EVP_CipherUpdate(context, record.data(), &size, record.data(),
                          static_cast<int>(record.size())) == 1 &&
         EVP_CipherFinal_ex(context, nullptr, &size) == 1 &&
         (direction == Direction::kOpen || pass_tag(EVP_CTRL_AEAD_GET_TAG));
}

}  // namespace ferry
