"""`sinter.Decoder` implementations that exercise each part of sinter's interface."""

import numpy as np
import sinter

PyMatchingDecoder = type(sinter.BUILT_IN_DECODERS["pymatching"])


class FileDecoder(sinter.Decoder):
    """Has only sinter's file-based method."""

    def decode_via_files(self, **arguments):
        PyMatchingDecoder().decode_via_files(**arguments)


class UnpackedFileDecoder(sinter.Decoder):
    """Writes a byte for each observable, and not a bit."""

    def decode_via_files(self, *, num_shots, num_obs, obs_predictions_b8_out_path, **arguments):
        np.ones((num_shots, num_obs), np.uint8).tofile(obs_predictions_b8_out_path)


class DiscardingDecoder(sinter.Decoder, sinter.CompiledDecoder):
    """Predicts that observable 0 flips, and discards the shots in which detector 0 fires."""

    def compile_decoder_for_dem(self, *, dem):
        return self

    def decode_shots_bit_packed(self, *, bit_packed_detection_event_data):
        discards = bit_packed_detection_event_data[:, :1] & 1
        return np.hstack((np.ones_like(discards), discards))


class MalformedDecoder(DiscardingDecoder):
    def decode_shots_bit_packed(self, *, bit_packed_detection_event_data):
        return np.zeros(len(bit_packed_detection_event_data), np.uint8)
