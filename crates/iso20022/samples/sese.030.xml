<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.030.001.09">
  <SctiesSttlmCondsModReq>
    <ReqDtls>
      <Ref><AcctOwnrTxId>A-1</AcctOwnrTxId></Ref>
      <HldInd><Ind>true</Ind></HldInd>
    </ReqDtls>
  </SctiesSttlmCondsModReq>
</Document>
