<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09">
  <CstmrCdtTrfInitn>
    <GrpHdr>
      <MsgId>RUN-7</MsgId><CreDtTm>2024-01-05T09:00:00Z</CreDtTm>
      <NbOfTxs>2</NbOfTxs><CtrlSum>1349.50</CtrlSum><InitgPty><Nm>Oulu Freight</Nm></InitgPty>
    </GrpHdr>
    <PmtInf>
      <PmtInfId>RUN-7-1</PmtInfId><PmtMtd>TRF</PmtMtd>
      <NbOfTxs>2</NbOfTxs><CtrlSum>1349.50</CtrlSum>
      <ReqdExctnDt><Dt>2024-01-05</Dt></ReqdExctnDt>
      <Dbtr><Nm>Oulu Freight</Nm></Dbtr>
      <DbtrAcct><Id><Othr><Id>member-0</Id></Othr></Id></DbtrAcct>
      <DbtrAgt><FinInstnId/></DbtrAgt>
      <CdtTrfTxInf>
        <PmtId><EndToEndId>INV-88</EndToEndId></PmtId>
        <Amt><InstdAmt Ccy="EUR">1250.50</InstdAmt></Amt>
        <Cdtr><Nm>Pori Warehouse</Nm></Cdtr>
        <CdtrAcct><Id><Othr><Id>member-1</Id></Othr></Id></CdtrAcct>
        <RmtInf><Ustrd>Invoice 88 &amp; leg 2</Ustrd></RmtInf>
      </CdtTrfTxInf>
      <CdtTrfTxInf>
        <PmtId><EndToEndId>NOTPROVIDED</EndToEndId></PmtId>
        <Amt><InstdAmt Ccy="EUR">99.00</InstdAmt></Amt>
        <Cdtr><Nm>member-2</Nm></Cdtr>
        <RmtInf><Strd><CdtrRefInf><Ref>RF18539007547034</Ref></CdtrRefInf></Strd></RmtInf>
      </CdtTrfTxInf>
    </PmtInf>
  </CstmrCdtTrfInitn>
</Document>
